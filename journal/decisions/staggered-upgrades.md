# Members of different releases

**Problem.** Up to 0.4.0, every party needed the same protocol number, so 300 banks had to upgrade in one stop. The number did not
even protect them: `Broadcast` gained a positional field without a new format, and 0.3.0's decoder failed on it. Struct decoders had the opposite fault: they
dropped an unknown setting, so an old member would have ignored `sum_noise` or the report filter. A member of another release also
reconnected 153 times a minute, because its connection succeeded and only its first message failed, and no replica logged that.

## Options for privacy rules

| Option | Result |
|---|---|
| Only `required_features` | Safe only while every developer remembers to name a feature. The positional field shows that this fails |
| `forbid_unknown_fields` | The same structs decode log records, which must tolerate removed keys. It also forbids every harmless addition |
| Omit defaults, and refuse what remains | A new rule that is on by default would be omitted, and so ignored |
| Features, and an unknown non-nil field counts as one (chosen) | Forgetting a feature makes old members decline, which is visible and safe. The sender can list a field as ignorable |

The plan travels as bytes, and `Assignment.plan` decodes it after checking the features. So no code can reach a plan without the check, and an unknown
enum value gives a decline instead of an undecodable message and a reconnection.

The masked payload keeps its binary layout, because workers parse headers in batches as one NumPy array. Its format is a feature name instead.
Fixed-length tuples, such as a pair of counts by class, stay arrays.

## Handshake

Protocols moved from the first message to handshake headers, for all roles. That replaced three mechanisms: a field of two member messages, a field of each operator call,
and the peers' path prefix with its confirmation byte. A mismatch is now a refusal, which has a backoff and a log line.

`fedauc members` reads soft state of the leader. A log record per connection was rejected: a reconnection storm of 10,000 members would become commits, and
a refused member could grow the log.

## The frozen record

`member-messages-0.5.0.xz` has every message type of one real member. The test decodes each message and encodes it again, and requires every old field and no new non-nil
instruction. A new setting with a default, a renamed field and a removed feature each fail it. Running the released member in the suite was the alternative, but it needs a second installation.

## Wrong guesses

- Replicas first ignored unknown message types of members. That let an operator's request on the member port pass silently, and bypassed the allowance of messages. A member learns
  the replica's release in the handshake, so the replica can refuse them.
- The first version compared field names with `__struct_fields__`, and so refused every job with an `id_column`, whose split rule has a renamed field.

## Replaced tests

| Removed | Now |
|---|---|
| `test_schemas.py`: the two tests of `protocol_version` | `tests/transport/test_protocol_headers.py`, with real handshakes for each role and side |
| `test_peer_protocol.py` | The same file. Neither side's `accept` runs for an older peer |
