# Receipts in columns, and claims in buckets

At 200,000 phones a restart paged through claims in quadratic time, and the leader walked an object for each receipt five times after the seal.
