# Batches that stay on when the loop is busy
