# Crowds and several models

Figures follow.
