import asyncio
from unittest.mock import AsyncMock

from fedauc.simulation.cluster.model_files import ModelFileInspector


def test_later_members_files_count_as_progress_while_the_first_is_stale():
    versions, progress_reports = {"first": 0, "second": 2}, []
    client = AsyncMock(**{"get_promoted_version.return_value": 2})
    inspector = ModelFileInspector(client, None, {name: name for name in versions})
    inspector._summarize_file = lambda directory: (versions[directory], 0)

    def record_progress():
        progress_reports.append(versions["first"])
        versions["first"] = 2

    asyncio.run(asyncio.wait_for(inspector.wait_for_files(record_progress), 30))
    assert progress_reports == [0, 2]
