"""Turns a job's tables into a submission, and checks them."""
