# K45: anyone can forge a signature of the stand-in scheme

The README listed it. It breaks no promise: the brief prescribes "a cheap stand-in signature scheme with the same verify interface" for test clusters, and such a scheme cannot resist forgery. A network that needs that
uses `bls`, through the same code. A node warns at each start on a stand-in network, and `--signatures bls` makes the light client refuse one.

History does not depend on it. Every record is proven by hashes against the anchor, and the tests give hostile peers every validator's key.
