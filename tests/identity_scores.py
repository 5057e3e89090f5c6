"""A module that identity_service.py imports after its startup."""

totals = [0]
