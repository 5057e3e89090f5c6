"""Compares programs on their stock framework with the same programs under Splice."""
