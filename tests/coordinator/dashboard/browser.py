"""Opens a page in Chromium."""

import re
import shutil
from contextlib import asynccontextmanager

import pytest
from playwright.async_api import async_playwright, expect

from tests.coordinator.dashboard.support import PASSWORD

CHROMIUM = shutil.which("chromium")

requires_chromium = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=30_000)


@asynccontextmanager
async def open_page(url, password=PASSWORD, **options):
    """Fail if the page raises an error, violates its policy or requests anything outside `url`."""
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page(
            ignore_https_errors=True,
            http_credentials={"username": "any", "password": password},
            **options,
        )
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        await page.goto(url)
        yield page
        await browser.close()
    assert [error for error in errors if not re.search("ERR_CONNECTION|status of 401", error)] == []
    assert all(requested.startswith(url) for requested in urls)
