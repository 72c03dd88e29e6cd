// func callClockGettime(address uintptr, clockID int32) int64
//
// The C function uses this frame as its stack. It needs about 100 bytes, but a kernel
// compiled with stack probes touches one page more. Signal handlers run on their own stack,
// and the runtime preempts neither assembly nor the vDSO, so the stack cannot move.
TEXT ·callClockGettime(SB), 0, $5120-24
	MOVQ address+0(FP), AX
	MOVL clockID+8(FP), DI
	MOVQ SP, R12        // The C calling convention preserves R12.
	LEAQ 5088(R12), SI  // The struct timespec is just above the C stack.
	ANDQ $~15, SI       // C requires a stack alignment of 16 bytes.
	MOVQ SI, SP
	CALL AX
	MOVQ 0(SP), CX      // seconds
	MOVQ 8(SP), DX      // nanoseconds
	MOVQ R12, SP
	IMULQ $1000000000, CX
	ADDQ DX, CX
	MOVQ $-1, DX
	TESTL AX, AX
	CMOVQNE DX, CX
	MOVQ CX, ret+16(FP)
	RET
