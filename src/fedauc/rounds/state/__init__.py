"""The log's records, and the replicated state that is a function of them."""
