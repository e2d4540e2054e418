#include "textflag.h"

// func hint(lines []*byte)
TEXT ·hint(SB), NOSPLIT, $0-24
	MOVQ lines_base+0(FP), SI
	MOVQ lines_len+8(FP), CX

next:
	SUBQ       $1, CX
	JLT        done
	MOVQ       (SI)(CX*8), AX
	PREFETCHT0 (AX)
	JMP        next

done:
	RET
