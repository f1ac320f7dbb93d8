# K52: two slow peers extend the time for which a false claim reserves its data

The project's own journal listed it. A fetch is overdue for another peer after 8 of that peer's round trips, between 1 and 4 s. If that peer had sent a status and not answered
one, its round trip was taken from the last two answers of any peers. Two peers that answer slowly thus raised each false claim from 1 s to 4 s.

The estimate is now at most the peer's own round trip, if it has answered within the last slot. After a heal that holds for the first four new peers, which are asked
at once. An older measurement is not used, because the estimate exists for overload, and that begins with the heal.

Test: `slow_answers_of_two_peers_do_not_extend_a_false_claim_against_a_fast_peer`. No script on processes exists for this bug.

## Announcements

A peer that answers statuses and fetches nothing uses up one of four announcements. It is identical to an honest peer that already has the data, and it breaks no
promise: every node also starts two exchanges in each slot by itself, with peers in turn, and fetches the blocks that gossip names.
