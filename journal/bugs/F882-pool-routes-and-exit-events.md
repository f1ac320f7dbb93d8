# F882: The Beacon API's pools could not be listed, and exits had no event

**Found by** a model-labelled review. `GET` on the three pool routes gave 405, and `voluntary_exit` was always silent.

**Cause.** The topic predates exits, and the routes were added for submissions only.

**Fix.** The routes list the pools through one paced query. An operation that has the form of a `SignedVoluntaryExit` is listed and has an event.

**Cost.** An exit that is published again repeats its event. Its `epoch` is 0, since that is not signed. Exits that an owner signs, that name several validators or that expire have no such form.

**Tests.** `pool_routes_list_an_accepted_exit`, `only_an_operation_with_the_form_of_a_voluntary_exit_has_an_event`.
