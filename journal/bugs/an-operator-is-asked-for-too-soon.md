# The referee missed a refused boot, and took a call for an operator as needless

**Mended.** The fault was the referee's. The nodes were right to ask, and have not changed. We first listed this as their bug, without having read the trace.

## How it showed
`homeward sim --seed 17995800001458` failed at `afabfe13` with *an operator is needed only without a safe majority*. It was one of about 45,000 fresh seeds.

| At | On 2+2+3 |
| ---: | --- |
| 5.827 s | south-2 starts, and its peers hear that boot |
| 5.835 s | It is killed, and its disk goes back to the first seconds of the run |
| 5.853 s | It starts again. Its clock is right, but a boot's count moves only 16 times a second. So both boots have one count, and the random bits make this the lower |
| 5.857 s | A peer refuses it, which it saves |
| 7.659 s | An operator stops it, before it has stood aside for the 3 s after which it would have started again by itself |
| 9.2 s | Every voter has restarted. A request for votes tells south-2 of a catch-up that its disk has no record of, so it counts as having lost its data |

## Cause
A disk that has been refused, and whose node has caught up since its time, is just what a machine that was replaced by a copy looks like.
It [must not count](../a-replaced-disk.md) in an election by everyone, and the model breaks if it does.

The referee knew that rule. But it counted a refusal only when the process ended by itself because of it, and the node saves one as soon as it hears of it.

## Fix
The referee counts a refusal when the frame arrives: one that names a later boot of its receiver, which some node has really heard. It still asks the node nothing.

That alone would have broken another case, which had passed only because the count came late. A sound disk can be refused too, if its last boot was heard and never saved.
A copy that is taken then bears the sign. So does one that is taken before the next boot has caught up, and there the old referee was wrong as well. The sign now lasts until that catch-up.

| Option | Verdict |
| --- | --- |
| Let the node forget a refusal whose boot did not end by itself | No. That is a replaced machine which is restarted by hand |
| Excuse every old disk of a machine that was ever refused | No. It is simpler, and less strict |

## Test
`TestAnOperatorIsAskedForOnlyIfAnOldDiskWasRefused` has seven stories, and requires that the referee and the nodes agree on each. In three, no operator may be asked for.
The old referee fails two of the others. A planted bug that takes any old disk for a replaced machine shows that seeds still catch a needless call.
