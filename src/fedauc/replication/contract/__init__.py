"""The log's interface, its stored formats, and the file system and archive under it."""
