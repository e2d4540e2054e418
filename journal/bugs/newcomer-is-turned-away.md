# A site that missed a replacement could not take over

**Mended.** Every shard stayed stopped beside a safe majority, `status` blamed a link, and `recover` did nothing.

**Since replaced.** Letters of introduction went with [generations](../one-history.md).

## How it showed

South was away while the witness was replaced, and came back as North died. It turned the new witness away from the peer port.

## Cause

A node admits only the members in its own registry, and gets a newer one only from those. The checks hid that: `homeward dev` lists every spare in every
node's file, and the simulator gave each node the newest file at every start. Each now keeps the one that it was first given.

## Fix

Each member that dials an added node gives it a signed letter: this node is a member, at this address, as of this change. The newcomer saves those and shows them
in its hellos. A node that finds one from a member whom it knows, and later than its own registry, makes the caller a contact, and then gets the registry in the usual way.

We did not let any holder of a certificate offer a registry. Certificates are issued before an add, which may never be made, and a registry names the admin tokens.

At first a letter was saved only as it came, and only under protocol 8. In a cluster that had been upgraded, a newcomer learns of that protocol after its letters have come,
so it saved none, and a restart lost them. It now saves them as soon as it may.

The simulator then found a stall without end. All three founders had been replaced, and the first newcomer came back with an empty disk, knowing only those. It would not take the letters
that it had signed itself, since its disk did not have it as a member. And the others held no founder's: a member that meets a newcomer by letter, or has it in its file, dials before it knows
of the add, so its hello had no letter, and the connection lasted. A node now believes its own signature, and dials again when it hears of a peer's add.

A node that had missed two replacements in one site knew none of the signers. So a newcomer now keeps a chain too: a letter about itself, one about that signer, and so on back to a founder.
It takes the shortest that a member shows it. A reader believes a signer that another letter introduces, and a registry of any age has one of them as a member.

No letter helps if the absent node has missed more than eight generations, if a signer's certificate has expired or its authority has been dropped, or if the newcomer has lost its disk
and meets no member. The new `homeward.toml` still does.

A node with an empty disk [believes a removed node's old letter](an-old-letter-is-believed.md), as it believes a removed founder, until a member sends it the registry. Nothing that it has tells that
letter from a true newcomer's, and to refuse both is this bug. It gives no vote or answer meanwhile that it would not give to that founder.

## Test

`TestASiteThatMissedAReplacementMeetsTheNewcomer`, `TestARegionThatMissedANewWitnessIsRecovered`, `TestOnlyAMembersLetterIntroducesAStranger`,
`TestLettersThatComeBeforeTheRegistryAreSavedAfterIt`, `TestAMemberThatDialledBeforeItKnewOfTheAddStillGivesALetter`,
`TestAMemberThatMetTheNewcomerByLetterGivesItOneToo`, `TestANodeWithAnEmptyDiskBelievesItsOwnLetters`,
`TestAChainOfLettersReachesAReaderOfAnyAge`, `TestARegionThatMissedTwoReplacementsIsRecovered`.

## Cost

A hello to or from an added node has a new last field, of up to 12 letters of about 600 bytes, which older releases skip. From protocol 8, such a node keeps them in one more file.
A member may replace one control connection for each add. A cluster with only its founders sends and stores what it did before.
