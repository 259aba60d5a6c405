"""What operators and makers are told about the cluster: its status, warnings, scores and metrics."""
