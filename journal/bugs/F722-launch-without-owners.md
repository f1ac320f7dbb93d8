# F722: a launch with other parties left their stake without an owner

Found by `party_launch_leaves_stake_without_owner`. After the manual's launch, a thief of one validator key named himself as its owner and took its stake.

`genesis` had one owner, for the keys that it generated, and none with `--accounts 0` or `--public-keys`.

`keys generate` now creates an account, or takes `--owner`, and names it in both key files. `genesis` refuses a party's file without an owner, and always creates an account for its own keys. The proofs of possession do not cover the owner, so `keys install` compares the genesis state with the party's secret file. A coordinator that has changed the owner gains nothing: the party has paid no stake, and does not join.

Chain version 1 has no accounts, so `keys install` names `wallet set-owner` there.

Cost: a key file of release 0.6.0 needs an `owner` field for a new launch.

Tests: `every_key_has_its_party_as_owner_and_funds_are_opt_in_beside_other_parties`, `a_party_installs_its_keys_only_if_the_genesis_has_its_owner`.
