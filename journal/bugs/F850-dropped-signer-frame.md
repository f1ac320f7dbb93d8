# F850: a node dropped a frame for its signer, and kept the connection

Found by a model's review. If the queue was full, the frame was lost. Only reads have a timeout, so the connection could go on without the node's indices or its reports of duplicates, which are sent once.

A full queue now closes the connection, as it does on the signer's side. Cost: one reconnection.

Test: `a_node_closes_a_connection_on_which_it_has_dropped_a_frame`.
