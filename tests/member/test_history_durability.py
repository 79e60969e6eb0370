from fedauc import files
from fedauc.member.data_history import DataHistory, save_history


def test_history_and_its_directory_are_synced(tmp_path, monkeypatch):
    is_file = []
    monkeypatch.setattr(files, "sync_path", lambda path: is_file.append(path.is_file()))
    save_history(tmp_path, DataHistory())
    assert is_file == [True, False]
