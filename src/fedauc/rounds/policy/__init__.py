"""The rules for admission, quorums, deadlines, members' outcomes and promotion."""
