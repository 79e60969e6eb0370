# Failures before 0.4.0 whose cause was not traced

**Found by** model developers, on unreleased commits. None has a test of its own, and later fixes may cover them.

| Where | Symptom |
|---|---|
| A submission of 16.7 million rows, on overloaded cores | The client's event loop stalled, so a status poll took 20 s despite its timeout of 2 s. The submission succeeded |
