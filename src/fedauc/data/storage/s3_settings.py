"""The one way to name an S3 store: the URL has the endpoint, and the environment the credentials.

A URL appears in records and logs, so it may hold no credentials, and no error here repeats it. No
library looks for other credentials, so `remove_credentials` knows all that an error can hold.
"""

import os
import re
from typing import NamedTuple
from urllib.parse import parse_qsl, urlsplit

CREDENTIAL_VARIABLES = {
    "access_key_id": "AWS_ACCESS_KEY_ID",
    "secret_access_key": "AWS_SECRET_ACCESS_KEY",
    "session_token": "AWS_SESSION_TOKEN",
}
REQUEST_TIMEOUT_SECONDS = 60
MAX_RETRY_COUNT = 2
URL_FORM = "s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]"
# A `?` that no `name=` follows belongs to a glob.
_URL = re.compile(r"s3://([^/?]*)(.*?)(?:\?([\w-]{2,}=.*))?", re.DOTALL)


class S3Url(NamedTuple):
    bucket: str
    key: str
    options: dict[str, str]  # `endpoint` and `region`, if the URL has them.


def parse_s3_url(text: str) -> S3Url:
    """Raise a `ValueError` whose message continues "the URL"."""
    form_error = ValueError(f"must have the form {URL_FORM}")
    if not (match := _URL.fullmatch(text)):
        raise form_error
    bucket, key, query = match.groups("")
    try:
        options = dict(parse_qsl(query, keep_blank_values=True, strict_parsing=True))
        endpoint = urlsplit(options.get("endpoint", "https://default"))
    except ValueError:
        raise form_error from None
    if "@" in bucket + endpoint.netloc or endpoint.query or {*options} - {"endpoint", "region"}:
        raise ValueError(
            "may hold no credentials, and no option but endpoint and region; set "
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment"
        )
    has_endpoint = endpoint.scheme in ("http", "https") and endpoint.netloc
    if not (re.fullmatch(r"[\w.-]+", bucket) and has_endpoint and key[:1] in ("", "/")):
        raise form_error
    return S3Url(bucket, key.strip("/"), options)


def read_credentials() -> dict[str, str]:
    credentials = {}
    for key, variable in CREDENTIAL_VARIABLES.items():
        if value := os.environ.get(variable):
            credentials[key] = value
        elif key != "session_token":
            raise OSError(f"the environment variable {variable} is not set")
    return credentials


def remove_credentials(error: BaseException) -> str:
    """Return the error's text in one line. A server's response can repeat the credentials."""
    text = " ".join(str(error).partition("\n\nDebug source")[0].split())
    for variable in CREDENTIAL_VARIABLES.values():
        text = text.replace(os.environ.get(variable) or variable, variable)
    return text
