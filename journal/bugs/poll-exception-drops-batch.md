# An exception in a poll dropped the rest of its batch

Found by a review of the provider.

## Symptom

After the loss of `spray serve`, a confirmed eager message behind an announcement was never delivered, and the announcement's receive never ended.

## Cause

The match registered the receive buffer, which threw in the loop over up to 256 completions.

## Fix

A match no longer calls libspray; the flush registers the buffer. An exception in a channel fails that channel with `FI_EIO`, in the usual order. An error of the poll itself
fails every channel, and `fi_cq_read` returns it only after the entries.

## Tests

`ProviderLostClusterTest.DeliversConfirmedMessageBehindAnnouncement`.
