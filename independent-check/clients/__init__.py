"""Clients for HTTPS, TACACS+, RADIUS and one-time codes, written from the RFCs."""
