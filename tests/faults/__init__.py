"""Fault injection on real processes, with recorded histories that are checked afterwards."""
