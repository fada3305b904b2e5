"""Runs all suites as one pool of processes. See docs/testing.md."""
