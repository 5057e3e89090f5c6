"""Records traffic while random nodes fail, and checks the record. Start it with run.py."""
