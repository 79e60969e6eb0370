"""Identities, certificates and the certificate authority."""
